# Mass callers

## The problem

With [hubs scored](scoring-hubs.md), the built-in trees still took a lone caller who is never rung back from 603 to 411 at its 544th victim, which ended its alert in mid-attack.

Four splits did it, all at the threshold 179, which is 543 contacts: `unclosed` in round 1 (-34 points), and `unknit` (-33), `unclosed` (-13) and `all.contacts` (-27) in round 2. The lower level then cost more in each
later round. No generator has fraud of that size, so the trees took size for innocence. A team's flags can teach the same at any size, since the largest callers are few and mostly lawful.

## Options

Figures are recall at precision 0.9 among the unflagged, on the six networks of 100,000 that judged hubs. The caps were tried by disabling splits in the model's file, which gives the same scores.

| Option | Usual, 21 | Varied, 22 | Varied, 23 | Society, 24 | Society, 25 | Society, 26 | Verdict |
|---|--:|--:|--:|--:|--:|--:|---|
| Nothing | .892 | .471 | .687 | .596 | .271 | .230 | The bug |
| Cap five counts at 543 | .892 | .471 | .687 | .598 | .271 | .230 | Mends these trees alone. Training could put the same cliff at 300 |
| Cap them at 128 | .892 | .471 | .687 | .596 | .265 | .232 | Misses the counts that grow when each victim is rung three times |
| **Cap nine counts at 128** | .892 | .471 | .687 | .594 | .262 | .232 | Chosen |

- **Mass callers in the societies** were not tried. They would change every score, and protect no model that a team trains.
- **A monotone constraint** was not tried either. It would change every score too, and a count also acts through shares and through the level of the round before, so each of those would need one.

The cap is part of version 4 and not of training, so it holds for any file of that version. The built-in trees, and so their digest, are unchanged.

## What it costs

- Over the six networks, true alerts go from 1,411 to 1,411, and false ones from 83 to 85.
- A subscriber's own features change only above 135 contacts, but its level reaches others. Of 600,000 scores, 5,090 changed, and 4,936 of those are of smaller subscribers. Five crossed 500, four of them upwards.
- A lawful caller of that shape is now an alert at any size, as it already was from 20 to 543 contacts. No model can tell two callers above the cap apart by size alone.

Trained from flags, once each, the six networks looked worse, so fourteen more were tried. Over all twenty the mean is the same to .001, with single networks from -.08 to +.08, which we take for the noise of training.

| Networks | Without the cap | With it |
|---|---|---|
| 21 to 26 | .866, .791, .824, .739, .658, .444 | .783, .777, .843, .728, .649, .415 |
| Usual, 11 to 14 | .978, .955, .995, .864 | .978, .960, .990, .864 |
| Varied, 31 to 35 | .960, .801, .989, .245, .098 | .960, .813, .998, .234, .086 |
| Societies, 36 to 40 | .817, .962, .797, .655, .527 | .817, .965, .836, .658, .606 |

As shipped, 31 gained .007, 38 lost .001, and the rest of 31 to 40 were equal. The judges of [training](training.md) are not in the repository, and were not run again.

## What remains

Below the cap the trees are not monotone. The lone caller scores 549 with 16 victims, 477 with 18 and 19, and 549 with 20, through `unknit` and `all.contacts` above 17 in rounds 1 and 2. It also goes from 561 to 545 at the 59th.
Those splits judge ordinary subscribers, so removing them means training again. Extra trees that lift just this shape would pass the test and help no caller with one other contact. The dip is an expected failure in
`crates/suspicion/tests/mass_callers.rs`.
