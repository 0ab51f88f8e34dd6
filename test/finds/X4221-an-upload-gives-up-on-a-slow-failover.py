"""A failover ends just after reads have settled for flagged answers. A plain `PUT` waits it out, but `twinfs mv` is refused.

A WebDAV upload that ends during it, and an S3 copy beside a read by the same key, are tried too.
The witness is paused to make the failover that slow, which may take a few tries. In the control it is not paused.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Grid, expect, main
from w_support import S3, Dav


def fail_over(twinfs: str, delay: float) -> tuple[bool, bool]:
    """Returns whether a read was flagged, and whether a plain PUT succeeded."""
    with Grid(twinfs) as grid, ThreadPoolExecutor(8) as pool:
        dav, s3 = Dav(grid, "southmere"), S3(grid, "southmere")
        s3.must("PUT", "/bucket")
        for name in ("source", "upload", "plain", "moved"):
            s3.must("PUT", f"/bucket/{name}", b"old")
        upload = dav.connect()
        upload.request("PUT", "/bucket/upload", b"n", {"Content-Length": "3"})
        time.sleep(1)
        if delay:
            grid.lab("pause", "witness")
        grid.lab("kill", "northgate")
        if delay:
            grid.spawn("sh", "-c", f"sleep {delay}; {twinfs} lab resume witness >/dev/null")

        def end_upload() -> int:
            upload.send(b"ew")
            return upload.getresponse().status

        changes = {"twinfs mv": pool.submit(lambda: grid.attempt("mv", "/bucket/moved", "/bucket/there", "--site", "southmere").returncode)}
        time.sleep(0.4)
        changes["the early S3 copy"] = pool.submit(lambda: s3("PUT", "/bucket/early", None, {"x-amz-copy-source": "/bucket/source"}).status)
        time.sleep(1.6)
        changes["the upload"] = pool.submit(end_upload)
        changes["the S3 copy"] = pool.submit(lambda: s3("PUT", "/bucket/copy", None, {"x-amz-copy-source": "/bucket/source"}).status)
        read = pool.submit(s3, "GET", "/bucket/source")
        waited = dav("PUT", "/bucket/plain", b"new").ok
        refused = {name: change.result() for name, change in changes.items() if change.result() not in (0, 200, 204)}
        expect(not waited or not refused, f"a plain PUT succeeded, but these got {refused}")
        return read.result().headers["Twinfs-Stale"] == "1", waited


def story(twinfs: str, trigger: bool) -> None:
    delay = 4.7 if trigger else 0
    for _ in range(6):
        flagged, waited = fail_over(twinfs, delay)
        if waited and flagged == trigger:
            return
        assert trigger, "the failover was slow"
        delay += 0.2 if waited else -0.3
    raise AssertionError("no failover ended between the two waits")


main(story)
