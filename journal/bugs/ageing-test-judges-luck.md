# The test of ageing said that the store's bytes grew

**Found by** a developer (a model), running the simulator's tests.

**Cause.** The times of streamed calls were never forgotten, which was mended then. But the test still passed only by 346 of its 1,024 bytes. A listing of the store showed no growth beyond longer numbers: a sequencer went from 265 bytes to 273. The rest was luck. The floor was the least of 120 samples, each barrier adds 550 bytes, and how many barriers a sample has depends on where a collection falls. Samples just after collections ran from 7,295 to 9,637 bytes, so any change to the engine's timing could fail the test.

**Fix.** The floor now counts everything outside the checkpoints, and of those only the objects of one base's barrier. It may grow by 64 bytes, where eleven barriers could grow by 93 each. The month's mean of all bytes is still judged, and so is that no needless object is left.

**Test.** `after_a_year_nothing_is_larger_and_results_equal_the_reference`. Only the test changed.
