# accept-loss dropped its list of lost slots when a reply was lost

- Row: none
- State: fixed
- Found by: an independent model tester
- Cost: none

If the reply to the order was lost, the command repeated it, and was told that no slot was unavailable. It printed that, and not the slots that it had found lost. The cluster was then healthy, with keys gone, and nobody could tell which.

Once a try has gone unanswered, the command now fails unless a later try names all the tablets that were unavailable. Its error says that the loss may have been accepted, and gives the whole list.

`test_the_lost_slots_are_named_though_the_reply_to_the_order_is_lost` shows it.
