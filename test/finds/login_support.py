"""An issuer at which `twinfs login` succeeds at once. As many do, it accepts each refresh token only once."""
import contextlib
import http.server
import json
import pathlib
import secrets
import threading
import time
import urllib.parse
from typing import Any

import jwt
from cryptography.hazmat.primitives.asymmetric import rsa
from harness import Grid, wait_for


class LoginIssuer:
    """Its tokens are ada's, whom it adds to the grid. Each lasts `lifetime` seconds, and a renewal takes `delay`."""

    def __init__(self, grid: Grid, lifetime: int) -> None:
        self.grid, self.lifetime, self.delay = grid, lifetime, 0.0
        self.key = rsa.generate_private_key(65537, 2048)
        self.refresh_token, self.silent = "", False
        self.renewing = threading.Event()
        answer = self.answer

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                form = self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()
                body = answer(self.path, dict(urllib.parse.parse_qsl(form)))
                with contextlib.suppress(ConnectionError):
                    self.send_response(400 if "error" in body else 200)
                    self.send_header("Content-Type", "application/json")
                    self.end_headers()
                    self.wfile.write(json.dumps(body).encode())

            def do_POST(self) -> None:
                self.do_GET()

            def log_message(self, *_: object) -> None:
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with (grid.dir / "cluster.toml").open("a") as settings:
            settings.write(f'\n[[issuer]]\nurl = "{self.url}"\naudiences = ["grid"]\nbase_path = "/"\n'
                           'user_claim = "sub"\nunscoped = true\nclient_id = "twinfs"\n')
        grid.run("user", "add", "ada", "--home", "/ada")

    def answer(self, path: str, form: dict[str, str]) -> dict[str, Any]:
        if self.silent:
            time.sleep(600)
        if path == "/keys":
            return {"keys": [{**json.loads(jwt.algorithms.RSAAlgorithm.to_jwk(self.key.public_key())), "kid": "1"}]}
        if path == "/device":
            return {"device_code": "d", "user_code": "u", "verification_uri": self.url, "interval": 1, "expires_in": 60}
        if path != "/token":
            return {"issuer": self.url, "jwks_uri": self.url + "/keys", "token_endpoint": self.url + "/token",
                    "device_authorization_endpoint": self.url + "/device"}
        renews = form["grant_type"] == "refresh_token"
        if renews and form["refresh_token"] != self.refresh_token:
            return {"error": "invalid_grant"}
        self.refresh_token = secrets.token_hex()
        if renews:
            self.renewing.set()
            time.sleep(self.delay)
        now = int(time.time())
        claims = {"iss": self.url, "sub": "ada", "aud": "grid", "iat": now + 1, "exp": now + self.lifetime}
        return {"access_token": jwt.encode(claims, self.key, "RS256", {"kid": "1"}), "token_type": "Bearer", "refresh_token": self.refresh_token}

    def log_in(self, home: pathlib.Path) -> None:
        """From now on, the grid's commands and new mounts use this login."""
        self.grid.env = {**self.grid.env, "XDG_CONFIG_HOME": str(home)}
        wait_for("login", 30, lambda: self.grid.attempt("login", "--issuer", self.url).returncode == 0)
