# Seventeen ways in which the console misled

**Found by** an independent tester (a model), using the console as an analyst would.

| How it showed | Cause | Fix |
|---|---|---|
| A repaired loss, and a worker's return, got no row | The history held only epochs | The control log's state also keeps the last 25 repairs and resizes, which the active coordinator dates |
| A case kept a member who had left | [Its own bug](case-keeps-a-member-who-has-left.md) | |
| A number without calls had no past | The tabs needed an explanation | It gets a card of its past |
| Save as CSV saved other rows | It asked again | It writes the rows that it has |
| Two victims of a busy caller were "not linked" | Busy numbers were passed over | They are tried last. If that walk is too large, the page says so |
| A flag that a colleague had forestalled was "Saved" | Only the state was compared | The reason is compared too |
| A ring's link showed its namesake alone | A label follows one member | The link also names up to seven members |
| Calls had no date, and limits went unsaid | "The last hour" is stream time's | The hour's end and the limits are given |
| A handset of today was dated yesterday | Times are rounded down | The range of days is shown, and queries have a caveat |
| A cell's name showed as a number, and an IMEI lacked its zero | Only numbers are stored | Hashes are called so, and the page says that zeros are dropped. Putting one back would be a guess |
| A case on one number was "dissolved" at once | It needed two members | It needs two only if it had them |
| A link to a query showed the earlier answer | Answers were kept by their SQL | They are kept by their entry in the browser's history |
| A mistyped end left the earlier path | | The field is named, and the path goes |
| An outage's error stayed | Nothing cleared it | It ends when the gateway answers again |
| A bad threshold stayed in its field | | It is refused in words, and the field goes back |
| A lost reply made two cases | The id covers the superstep | The form sends an idempotency key |
| Scores were cut off in large text | Three columns at any width | As many columns as fit |

**Test.** `console/test/truth.test.ts`. All nine of its tests were seen to fail on the old build. The other console tests now have repairs on, but for two that are about new epochs.

**Cost.** Two small control records for each repair or resize, and one more field in the control log's snapshots.
