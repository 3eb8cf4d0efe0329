# What got in an analyst's way in the console

**Found by** the tester (a model) who found [the false statements](console-says-what-is-false.md).

| What happened | Fix |
|---|---|
| Nothing showed who was signed in, and a reader was refused only after typing a reason | The route `/v1/whoami`. While the role is unknown, the page offers everything, and the gateway refuses as before |
| A failed mark's number stayed on the sign-in screen | That screen tells the outcome without the number |
| After a restart, every heading had a superstep of 16 digits | Headings have the last six, and the whole number under the pointer. A time in its place would have been the browser's, since a superstep has none |
| Back forgot how far a list was scrolled | Each list remembers its position by its subject, and goes back there when its rows have arrived |
| Back forgot a drawing if its ring's label had changed | A drawing is remembered by most of its members |
| At 1280 by 800 the members' list had two rows, and the drawing was not fitted again | It has four, and a drawing that has not been moved follows the window. Following its own frame would move a disc between the halves of a double click, when the first half brings a notice |
| On a phone the query's editor was one letter wide | Under 760 pixels every page is one column |
| One frozen coordinator was shown nowhere | Every page has the status's warning about the log |

**Tests.** `console/test/comfort.test.ts` has one for each, but for the superstep's digits, which the test of a laptop's screen has.
