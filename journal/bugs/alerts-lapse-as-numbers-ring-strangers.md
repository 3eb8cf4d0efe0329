# Some alerts lapse as their numbers begin to ring strangers

From the project's own records. Scores still fall, less often [with fields](redialling-over-days-ends-an-alert.md), but [an alert now stays open](../lasting-alerts.md) when they do. **The fall at the 256th contact is open,** after [four more trainings](../learning-from-nothing.md#the-built-in-model). An independent tester (a model) also saw a ring's member fall by 56 points at its 1,025th contact, under an earlier model.

## Cause

A first stranger dilutes the shares that make a closed group suspect. And a number's level moves its contacts' levels, which move its own, either way.

## What was tried

Each row is one full training of the trees without fields. About 1,280 alerts of 48 societies rang up to 64 strangers, and then 260 and 1,030. Recall is at precision 0.9 in rings with a flag, from seed 200. The falls are the worst of 36 rings.
All three attempts also learned from ring members with over 255 and over 1,024 contacts.

| Constraint | Lapses, each rung once | Three times | Societies | Usual | Varied | Fall at the 256th | At the 1,025th |
|---|---|---|--:|--:|--:|--:|--:|
| **For mass callers, as it ships** | 48; 17 | 143; 15 | .600 | .864 | .545 | 245 | 8 |
| Strangers, redialling and contacts' levels, for everyone | 2; 4 | 2; 4 | .569 | .621 | .423 | 212 | 154 |
| Strangers for everyone | 15; 1 | 95; 72 | .604 | .835 | .501 | 138 | 124 |
| That, with more fraud that rings a few strangers | 36; 0 | 90; 38 | .608 | .799 | .497 | 58 | 51 |

The second row is monotone in every feature and through every contact. It all but ends the lapses. But it may not use any feature that two moves push opposite ways, which rules out most means and shares.
In the usual networks its alerts then cover .61 of the fraud, where today's cover .85. That loses far more alerts than lapse, so it does not ship.
The other two only move the lapses, and bring back the fall at the 1,025th contact.

No constraint on trees can rule out those two falls. At the 256th contact a number loses its triangles, and at the 1,025th its accomplices no longer see its level. Both limits are part of the definition, and bound what one call can cost.

## Test

`open_bug_the_score_of_a_rings_member_can_drop_at_its_256th_contact` is expected to fail. `the_score_of_a_rings_member_does_not_drop_at_its_1025th_contact` holds any later model to the 36 rings.
