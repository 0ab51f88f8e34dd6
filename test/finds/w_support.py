"""Small clients of both gateways, which send exactly what they are given and never try again."""
import dataclasses
import hashlib
import http.client
import json
import os
import re
import ssl
import subprocess
import urllib.parse
from typing import Any

import tomllib
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from harness import Grid


@dataclasses.dataclass
class Answer:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    @property
    def ok(self) -> bool:
        return self.status // 100 == 2

    def __repr__(self) -> str:
        return f"{self.status} {self.body[:260]!r}"


class Endpoint:
    def __init__(self, grid: Grid, kind: str, site: str) -> None:
        entry = next(e for e in tomllib.loads((grid.dir / "cluster.toml").read_text())[kind] if e["site"] == site)
        self.address, self.url = entry["address"], "https://" + entry["address"]
        self.authority = grid.dir / "credentials" / f"{entry['name']}.crt"
        self.tls = ssl.create_default_context(cafile=self.authority)

    def connect(self) -> http.client.HTTPSConnection:
        return http.client.HTTPSConnection(self.address, context=self.tls, timeout=90)

    def send(self, method: str, target: str, body: bytes | None, headers: dict[str, Any]) -> Answer:
        connection = self.connect()
        try:
            connection.request(method, target, body, headers)
            answer = connection.getresponse()
            return Answer(answer.status, answer.headers, answer.read())
        finally:
            connection.close()

    def must(self, *request: Any, **options: Any) -> Answer:
        """A request that is a step of the set-up."""
        answer = self(*request, **options)
        assert answer.ok, f"{request[:2]}: {answer}"
        return answer


class Dav(Endpoint):
    def __init__(self, grid: Grid, site: str = "northgate", user: str = "admin") -> None:
        super().__init__(grid, "gateway", site)
        self.credential = grid.dir / "credentials" / f"{user}.pem"
        self.tls.load_cert_chain(self.credential)

    def __call__(self, method: str, target: str, body: bytes | None = None, headers: dict[str, Any] | None = None) -> Answer:
        return self.send(method, target, body, headers or {})

    def names(self, directory: str) -> list[str]:
        found = re.findall(r"<D:href>(.*?)</D:href>", self.must("PROPFIND", directory, None, {"Depth": "1"}).body.decode())
        return [urllib.parse.unquote(href.rstrip("/").rpartition("/")[2]) for href in found[1:]]


class S3(Endpoint):
    def __init__(self, grid: Grid, site: str = "northgate", user: str = "admin", root: str = "/") -> None:
        super().__init__(grid, "s3", site)
        self.key = json.loads(grid.run("s3", "key", "create", "--json", "--root", root, "--credential", user))

    def sign(self, method: str, target: str, body: bytes | None, headers: dict[str, Any]) -> dict[str, Any]:
        request = AWSRequest(method, self.url + target, headers, body or b"")
        signer = S3SigV4Auth(Credentials(self.key["id"], self.key["secret"]), "s3", "twinfs")
        signer.payload = lambda _: headers.get("X-Amz-Content-SHA256") or hashlib.sha256(body or b"").hexdigest()
        signer.add_auth(request)
        return dict(request.headers)

    def __call__(self, method: str, target: str, body: bytes | None = None, headers: dict[str, Any] | None = None) -> Answer:
        return self.send(method, target, body, self.sign(method, target, body, headers or {}))


def add_user(grid: Grid, name: str, *flags: str) -> None:
    """Adds a user with the home /NAME, and a credential."""
    grid.run("user", "add", name, "--home", f"/{name}", *flags)
    grid.run("credential", "issue", f"user/{name}")


def run_go(grid: Grid, body: str, *imports: str) -> str:
    """Runs Go statements that have `ctx`, a client `c`, and `fmt`, against the source in TWINFS_SOURCE."""
    program = grid.tmp / "main.go"
    program.write_text('package main\nimport ("context"; "fmt"; "os"; "github.com/twinfs/twinfs/client")\n'
                       + "".join(f'import "{name}"\n' for name in imports) +
                       'func main() {\nctx := context.Background()\nc, err := client.Dial(ctx, os.Getenv("TWINFS_CONFIG"), client.Options{})\n'
                       "if err != nil { panic(err) }\ndefer c.Close()\n" + body + "\n}\n")
    done = subprocess.run(["go", "run", program], cwd=os.environ["TWINFS_SOURCE"], env=grid.env, capture_output=True, text=True, timeout=300, check=False)
    assert done.returncode == 0, done.stderr
    return done.stdout.strip()
