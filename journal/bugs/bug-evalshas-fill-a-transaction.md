# EVALSHAs fill a transaction with their source

- Row: none
- State: open
- Found by: a suspicion of an independent model tester of clients, and reproduced by a model developer
- Cost: none

A `MULTI` with 900 `EVALSHA`s of a 10 KB script sends 70 KB, and gets `ERR transaction too large` and `EXECABORT`, at a server as through the proxy. Nothing is applied.

`ScriptResolver` turns each into an `EVAL` with its source when it is queued, so that the script cannot be forgotten before it runs, and so that the proxy can send it to any server.
A fix must keep each source once for a transaction, and needs a form of `TRANSACT` that can refer to it, beside servers that lack that form. It has not been tried.

`evalshas_fill_a_transaction_with_their_source.py` shows it.
