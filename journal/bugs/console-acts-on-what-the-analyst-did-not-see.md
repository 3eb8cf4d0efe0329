# The console acted on things that the analyst had not seen

**Found by** a tester who worked as two analysts. There were four ways to it.

| How it showed | Cause | Fix |
|---|---|---|
| A number was forgotten, its row in Review kept the old score, and its new owner was flagged | The queue was read once | Rows follow the cluster. A row whose grounds have gone takes no verdict until it is looked at again, and the number is read once more before a verdict is sent. A subscriber's open form heeds the same rule |
| A double-click on Dismiss flagged the row beneath the notice | Notices lay over the page | Notices and warnings have room of their own below the page, which stays while it is pointed at. Rows and columns have fixed sizes |
| Replace erased a colleague's change of a rule | The editor compared its draft only with its own copy | The list follows the cluster, and an order is sent only if the rule is as it was seen, [with the revision](late-change-of-a-rule-undoes-a-later-one.md) |
| A double-click on Drop dropped the rule | The confirmation took the button's place | It has a line of its own |

On every page, the later clicks of a double-click now press only the button that the first did.

A number's grounds have gone if it has no calls, if most of what were its eight lowest contacts are gone, or if its score has fallen along with its contacts or into another colour. Refusing at any change of score was the simpler rule, but scores move with every call nearby, so few verdicts would have been taken under a stream.

**Tests.** Three in `console/test/review.test.ts` and one in `rules.test.ts`, in Chromium. Each fails on the last release.

**Cost.** An open Review page makes three inquiries a second, and a verdict makes two more. So Review takes no verdict while results cannot be read; a subscriber's own page still does.

**What is left.** The check and the mark are two requests. A forget that is logged between them, or so shortly before that results do not show it yet, is missed. Closing that needs a condition in the mark's record.

**What the first fix got wrong.** It asked only whether any of the eight lowest contacts was still among the eight lowest. A tester showed that a shared voicemail number then hid a new owner, and that a caller who dialled downwards looked like one. An open form also forgot that it had seen the number without calls.
