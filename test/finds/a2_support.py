"""What the finds from A21 share: an issuer that the grid trusts, and clients that use its tokens."""
import http.server
import json
import threading
import time
from typing import Any

import jwt
from cryptography.hazmat.primitives.asymmetric import rsa
from harness import Grid
from w_support import S3, Answer, Endpoint


class Issuer:
    """An OpenID provider on the loopback address. A token's subject is the name of its user."""

    def __init__(self, grid: Grid) -> None:
        self.grid, self.key = grid, rsa.generate_private_key(65537, 2048)
        keys = {"keys": [{**json.loads(jwt.algorithms.RSAAlgorithm.to_jwk(self.key.public_key())), "kid": "1"}]}

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.send_response(200)
                self.end_headers()
                self.wfile.write(json.dumps(keys if self.path == "/keys" else {"issuer": url, "jwks_uri": url + "/keys"}).encode())

            def log_message(self, *_: object) -> None:
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.url = url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        settings = grid.dir / "cluster.toml"
        text = settings.read_text()
        if "link_days" not in text:
            text = text.replace("[[gateway]]\n", "[[gateway]]\nlink_days = 30\n")
        settings.write_text(text + f'\n[[issuer]]\nurl = "{url}"\naudiences = ["grid"]\nbase_path = "/"\nuser_claim = "sub"\nunscoped = true\n')

    def token(self, user: str, scope: str, seconds: int = 1800) -> str:
        now = int(time.time())
        return jwt.encode({"iss": self.url, "sub": user, "aud": "grid", "iat": now + 1, "exp": now + seconds, "scope": scope}, self.key, "RS256", {"kid": "1"})


def with_token(grid: Grid, token: str) -> dict[str, str]:
    """The environment of a command that is to use a token."""
    return {**grid.env, "BEARER_TOKEN": token}


class Bearer(Endpoint):
    """A client of the HTTPS gateway that has a token, or nothing."""

    def __init__(self, grid: Grid, token: str = "", site: str = "northgate") -> None:
        super().__init__(grid, "gateway", site)
        self.proof = {"Authorization": "Bearer " + token} if token else {}

    def __call__(self, method: str, target: str, body: bytes | None = None, headers: dict[str, Any] | None = None) -> Answer:
        return self.send(method, target.removeprefix(self.url), body, {**self.proof, **(headers or {})})


class TokensKey(S3):
    """An S3 client whose key was made with a token."""

    def __init__(self, grid: Grid, token: str, *flags: str) -> None:
        Endpoint.__init__(self, grid, "s3", "northgate")
        self.key = json.loads(grid.run("s3", "key", "create", "--json", *flags, env=with_token(grid, token)))
