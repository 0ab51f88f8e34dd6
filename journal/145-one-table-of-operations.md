# 145. One table of operations

**Problem.** A dozen type switches each decided what a request touches, or may be cached as. A forgotten case was a stale read with no error.

| option | verdict |
|---|---|
| a linter for exhaustive switches | every new operation still needs a dozen decisions |
| options in the `.proto` files | cannot say "unless it asks for the sites" |
| a static row of flags | the same; and it cannot say which field is the name |
| a row with a function from the message to its `Effects` | chosen: `wire/operations.go` |

A test walks the protocol's own description. It fails if an operation has no row, or has a `Ref` that its row leaves out.

**What the switches disagreed on.** The server would seal dependencies for opens and accesses that no client caches; it now uses the client's rule. Undeleting did not release the
client's own callback on the directory, and so paid for a recall. Neither was a wrong answer.

**Left as they were.** The primary recalls by the keys that a change wrote, and not by the table: a rule cannot forget those. The switches that call each operation's
rule, check a token's scopes or write the audit log stay. The first two refuse what they do not know.
