# In a move, an HDEL found one neighbouring page in each run

- Row: none
- State: fixed
- Found by: an independent model tester of data types
- Cost: after eight pulls, a request pulls up to a branch of pages that it may not need

At a new owner, an `HDEL` of 4,000 fields got `TRYAGAIN`. A page that becomes small is joined to its neighbour. A missing neighbour stopped all later changes of that run, so no later join was reached.

A join now does without a neighbour that is missing, and the run goes on to name the others. The `HDEL` took 0.14 s.

A transaction of 1,000 `LPOP`s cannot know its next page, and took 535 pulls. A request that has waited for eight now pulls the siblings of its first missing page too. Doing that only where a page is read left 502 pulls, since the joins miss first.

The tests are the stories `many-fields-are-deleted-in-a-move` and `a-transaction-pops-many-elements-in-a-move`.
