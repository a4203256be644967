# The check from outside tried only two survivors of an accepted loss

- Row: none
- State: fixed
- Found by: an independent model tester, whose run of the check raised a false alarm
- Cost: none to Gimbal; the check may judge a key once more for each old value that was read after the loss

After `gimbal accept-loss` a key may go back to one earlier value. `tools/promises/check.py` tries candidates for it, and took only the first two old values that reads had returned.
Two writes that were tried in the outage can be applied after it, and be read back before a slow read returns the survivor. That history is legal, but was reported as a violation.

The check now tries every old value that was read. It still demands that one of them explains all the later operations, so it accepts nothing that the promise forbids.
`test_the_survivor_of_a_loss_may_be_read_last` in `tools/promises/test_check.py` fails without that. It also demands a violation if the slow read began after the others had ended.
