# Scoring hubs

## The problem

`suspicion` did not score a subscriber with over 1,024 contacts, since the engine does not show a hub its neighbours. So a caller fell from 411 to 0 at its 1,025th victim, and a member of a ring from 812, each with an alert that said so.

## Options

These are scores with the built-in trees, from `tidewater run`. The ring has twelve members with nine calls between each pair. *Enron* is the change at the 1,025th contact, for each of that network's nine hubs, cut down to 1,024 and 1,025.

| A hub is scored | Lone caller | One member of a ring | All members | Enron | Verdict |
|---|--:|--:|--:|---|---|
| (With 1,024 contacts) | 411 | 812 | 812 | | |
| Not at all | 0 | 0 | 0 | | The bug |
| By scanning its contacts | | | | | Not built. Any change among six million contacts would have them all read |
| As 1,024 plain contacts in the shares of its three degrees | 411 | 411 | 411 | | Not built: these are the scores of that shape. A ring's worst member would stop being an alert |
| By a miniature of its contacts, all rounds at the end | 411 | 818 | 489 | | A ring of hubs sees no levels |
| The same, taking close hubs for its like | 411 | 818 | 807 | 0 to +364 | Built, and replaced in the next change to it |
| **The same, round by round** | 411 | 818 | 807 | -64 to +49 | Chosen |

A large subscriber has no common neighbours, so its features depend only on how many contacts it has of each class, and that is a tally. The engine needed only to show a program its whole tally.

- **A miniature, and not the true counts.** The trees never saw over 1,024 contacts, and a helpline with millions has hundreds of flagged ones by chance. Each class is rounded by itself. A systematic sample would keep the total exact, but a
  rare class would come and go with every call.
- **Close contacts are kept, up to 64,** or a ring's member would lose its accomplices by calling more victims. It has 818 at 20,000 contacts too.
- **All rounds at the end was a wrong guess.** It needed tallies of one round only, and looked right on every made-up shape. On a real network the middle rounds saw levels that contacts reach only later, and two hubs became alerts.
  A hub now keeps its level where a suspect has its label, and `Program::looks_alike` spares its contacts that change.
- **A hub still shows level 0,** or one call could have millions scored again. So nobody else's score differs between versions 3 and 4.
- **Taking close hubs for its like** has a price: a mass caller that also calls four helplines often goes from 417 to 734. Helplines that call each other stay at 0.

The cost is that of tallies in five rounds, for the edges that have a hub at one end. It has not been measured. A model of version 3 sends no votes.

## Version 3

It must keep its results, so it cannot score hubs, and a read without a pin sees only a row. A sixth column says that a row is unscored. Exports leave it out, and so stay as they were to the byte.
A released client takes any alert below the threshold for a fall and may refuse a new type of event, so such hubs are in a new list of the old event.

The built-in trees were issued again and not trained again. Our generators have about eleven hubs in 100,000 subscribers, all honest, so training on them would teach that size is innocence.

## Quality

Recall at precision 0.9 among the unflagged, on 100,000 subscribers from `tidewater simulate`, with one training each. As shipped, only the hubs' scores changed, and none became an alert.

| Network and seed | As shipped, both versions | Highest score of a hub | Trained from flags, version 3 | Version 4 |
|---|--:|--:|--:|--:|
| Usual, 21 | .89 | 346 | .88 | .87 |
| Varied, 22 | .47 | 402 | .81 | .79 |
| Varied, 23 | .69 | 219 | .60 | .82 |
| Society, 24 | .60 | 49 | .72 | .74 |
| Society, 25 | .27 | 473 | .64 | .66 |
| Society, 26 | .23 | 135 | .46 | .44 |

None of those hubs is fraud, so the differences are the noise of training, that of seed 23 included, and the table shows only that learning from hubs does no harm. That fraudulent hubs can be learned is shown by a test on made-up
ones alone. On Enron, which has no directions and 1,150 alerts before, the hubs now score as high as its other large senders.

## Steps that remain

| Step | Before, after | Why it stays |
|---|---|---|
| A lone caller's 540th victim or so | 603, 411 | It did not stay: see [mass callers](mass-callers.md), since which those with over 135 contacts can differ between versions too |
| A hub whose ring rings nobody else, with two flags | 808, 654 | Its accomplices no longer see its level, and go from 454 to 337 |
| A member that becomes a hub | | It leaves its ring's list |
| The 65th contact, for a whole ring | 812, 816 | Harmless here |
| The 129th large contact | 843, 797 | The same |
