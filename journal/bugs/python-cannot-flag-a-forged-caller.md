# Python could not flag an id that looks like a national mobile

**Found by** an independent tester (a model), reading [the fix that caused it](python-takes-mobiles-without-their-zero.md).

**How it showed.** In the region `DE`, flagging the forged caller +1 512 123 4567 got 422 while it had no calls. The refusal advised `id:N`, and the client's types had only integers.

**Fix.** Marks also take text, so the advice can be followed. A first fix gave inserts that type too, which broke `tables.to_arrow` for lists of them. The refusal stays: the same digits are a German mobile without its zero, and flagging the wrong number would be worse.

**Test.** `test_a_doubted_id_can_be_flagged_as_its_refusal_advises`, which without the fix fails only in the type checker.
