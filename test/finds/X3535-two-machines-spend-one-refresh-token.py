"""If a user's home is on twinfs, commands on two machines can spend the same refresh token, at which many issuers end the login.

The issuer here only counts renewals, so the grid refuses its tokens afterwards. In the control both commands use one mount.
"""
import base64
import http.server
import json
import subprocess
import threading
import time

import tomllib
from harness import Grid, expect, main


def token(seconds: int) -> str:
    parts = {"alg": "RS256"}, {"iss": "test", "exp": int(time.time()) + seconds}, "unsigned"
    return ".".join(base64.urlsafe_b64encode(json.dumps(part).encode()).decode().rstrip("=") for part in parts)


def story(twinfs: str, trigger: bool) -> None:
    renewals = []

    class Issuer(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            renewals.append(self.rfile.read(int(self.headers["Content-Length"])).decode())
            time.sleep(1)
            self.send_response_only(200)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(json.dumps({"access_token": token(600), "refresh_token": "second"}).encode())

    issuer = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Issuer)
    threading.Thread(target=issuer.serve_forever, daemon=True).start()
    with Grid(twinfs) as grid:
        settings, url = grid.dir / "cluster.toml", f"http://127.0.0.1:{issuer.server_port}"
        settings.write_text(settings.read_text() + f'\n[[issuer]]\nurl = "{url}"\naudiences = ["grid"]\nbase_path = "/"\nuser_claim = "sub"\n')
        saved = grid.north / "home/twinfs" / tomllib.loads(settings.read_text())["id"]
        saved.mkdir(parents=True)
        login = {"version": 1, "token": token(60), "refresh_token": "first", "token_url": url, "client_id": "twinfs"}
        (saved / "login.json").write_text(json.dumps(login))
        homes = grid.north / "home", (grid.south if trigger else grid.north) / "home"
        for command in [grid.spawn(twinfs, "ls", "/", env={**grid.env, "XDG_CONFIG_HOME": str(home)}, stderr=subprocess.DEVNULL) for home in homes]:
            command.wait(60)
        assert renewals
        expect(len(renewals) == 1, f"the issuer was sent {renewals}")


main(story)
