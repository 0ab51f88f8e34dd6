"""Go's `OpenFile` with O_TRUNC and O_APPEND fails without `ErrUnknownOutcome` when its context ends, and empties the file.

In the control the call is `Truncate`."""
from harness import Grid, expect, main
from w_support import run_go

PROGRAM = """
must := func(err error) { if err != nil { panic(err) } }
try := func(brief context.Context, cancel func()) {
    defer cancel()
    CALL
    must(c.Chmod(ctx, "/log", 0o644)) // which is committed after it
    left, err := c.ReadFile(ctx, "/log")
    must(err)
    if failure != nil && len(left) == 0 { fmt.Println(failure) }
    must(c.WriteFile(ctx, "/log", []byte("records"), 0o644))
}
must(c.WriteFile(ctx, "/log", []byte("records"), 0o644))
""" + "".join(f"try(context.WithTimeout(ctx, {ms}e6))\n" for ms in range(10, 200, 20))


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        grid.lab("link", "--rtt", "60ms")
        call = '_, failure := c.OpenFile(brief, "/log", os.O_WRONLY|os.O_TRUNC|os.O_APPEND, 0)' if trigger else 'failure := c.Truncate(brief, "/log", 0)'
        certain = [line for line in run_go(grid, PROGRAM.replace("CALL", call)).splitlines() if "outcome unknown" not in line]
        expect(not certain, f"{len(certain)} calls emptied the file, and reported no doubt: {certain[:1]}")


main(story)
