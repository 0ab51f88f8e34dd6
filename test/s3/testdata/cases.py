"""What boto3 must be able to do with a grid. s3_test.go starts one, and runs each class."""

import base64
import hashlib
import json
import os
import random
import socket
import ssl
import subprocess
import time
import unittest
import urllib.error
import urllib.parse
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor

import boto3
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.exceptions import ClientError

MIB = 1 << 20


def twinfs(*args, stdin=None):
    return subprocess.run([os.environ["TWINFS"], *args], input=stdin, check=True, stdout=subprocess.PIPE).stdout


URLS = json.loads(twinfs("status", "--json"))["s3"]


def certificate(site):
    return os.path.join(os.path.dirname(os.environ["TWINFS_CONFIG"]), "credentials", site + "-s3.crt")


def connect(site, key=None, secret=None, **settings):
    return boto3.session.Session(key, secret).client(
        "s3", endpoint_url=URLS[site + "-s3"], verify=certificate(site), config=Config(max_pool_connections=16), **settings
    )


north, south = connect("northgate"), connect("southmere")
TLS = ssl.create_default_context(cafile=certificate("northgate"))
TLS.load_verify_locations(certificate("southmere"))


def fetch(url, method="GET", data=None, headers={}):
    try:
        with urllib.request.urlopen(urllib.request.Request(url, data, headers, method=method), context=TLS) as answer:
            return answer.status, answer.read()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read()


def signed(method, path, data=None, headers={}, payload="UNSIGNED-PAYLOAD", site="northgate"):
    """Sends what boto3 would not."""
    request = AWSRequest(method, URLS[site + "-s3"] + "/" + path, headers)
    signer = S3SigV4Auth(boto3.session.Session().get_credentials(), "s3", "twinfs")
    signer.payload = lambda _: payload
    signer.add_auth(request)
    return fetch(request.url, method, data, dict(request.headers))


def header(answer, name):
    return answer["ResponseMetadata"]["HTTPHeaders"].get(name)


class Case(unittest.TestCase):
    """Each case has a bucket of its own."""

    def setUp(self):
        self.bucket = uuid.uuid4().hex
        self.path = "/ada/" + self.bucket
        north.create_bucket(Bucket=self.bucket)

    def at(self, key):
        return {"Bucket": self.bucket, "Key": key}

    def put(self, key, body=b"", through=north, **more):
        return through.put_object(**self.at(key), Body=body, **more)

    def get(self, key, through=south, **more):
        return through.get_object(**self.at(key), **more)["Body"].read()

    def names(self):
        return twinfs("ls", self.path).decode().split()

    def refused(self, code, call, *args, **more):
        with self.assertRaises(ClientError) as caught:
            call(*args, **more)
        self.assertEqual(caught.exception.response["Error"]["Code"], code)
        return caught.exception.response

    def begin(self, key, **more):
        return {**self.at(key), "UploadId": north.create_multipart_upload(**self.at(key), **more)["UploadId"]}

    def part(self, upload, number, body, through=north):
        return {"PartNumber": number, "ETag": through.upload_part(**upload, PartNumber=number, Body=body)["ETag"]}

    def finish(self, upload, *parts, through=north):
        return through.complete_multipart_upload(**upload, MultipartUpload={"Parts": list(parts)})


class Objects(Case):
    def test_a_put_is_at_both_sites(self):
        saved = self.put("a/b", b"0123456789", ContentType="text/x", Metadata={"run": "7"}, Tagging="k=v")
        self.assertEqual(header(saved, "twinfs-sites"), "northgate,southmere")
        got = south.get_object(**self.at("a/b"))
        self.assertEqual(got["ETag"], '"%s"' % hashlib.md5(b"0123456789").hexdigest())
        self.assertEqual((got["ContentType"], got["Metadata"], header(got, "twinfs-stale")), ("text/x", {"run": "7"}, "0"))
        self.assertEqual(south.get_object_tagging(**self.at("a/b"))["TagSet"], [{"Key": "k", "Value": "v"}])
        self.assertEqual(twinfs("cat", self.path + "/a/b"), b"0123456789")
        self.assertEqual([self.get("a/b", Range="bytes=" + r) for r in ("2-4", "-2", "7-99")], [b"234", b"89", b"789"])
        self.refused("InvalidRange", self.get, "a/b", Range="bytes=10-")

    def test_conditions(self):
        etag = self.put("f", b"1")["ETag"]
        at = south.head_object(**self.at("f"))["LastModified"]
        self.refused("304", self.get, "f", IfNoneMatch=etag)
        self.assertEqual(self.get("f", IfModifiedSince=at), b"1")  # a time cannot show that it is the same
        self.assertEqual(self.get("f", IfUnmodifiedSince=at), b"1")
        twinfs("cp", "-", "twinfs:" + self.path + "/f", stdin=b"2")
        self.refused("PreconditionFailed", self.get, "f", IfMatch=etag)

    def test_of_rival_writers_one_wins(self):
        url = north.generate_presigned_url("put_object", self.at("d/f"))

        def race(condition):
            with ThreadPoolExecutor(8) as pool:
                statuses = pool.map(lambda _: fetch(url, "PUT", os.urandom(9), condition)[0], range(8))
                self.assertEqual(sorted(statuses), [200] + 7 * [412])

        race({"If-None-Match": "*"})
        race({"If-Match": south.head_object(**self.at("d/f"))["ETag"]})

    def test_bad_input_changes_nothing(self):
        self.put("f", b"old")
        wrong = base64.b64encode(hashlib.md5(b"other").digest()).decode()
        for key in ("f", "new/dir/f"):
            self.refused("BadDigest", self.put, key, b"new", ContentMD5=wrong)
            self.refused("BadDigest", self.put, key, b"new", ChecksumCRC32="AAAAAA==")
            self.refused("NotImplemented", self.put, key, b"new", ServerSideEncryption="AES256")
        for key, code in (("a//b", "InvalidArgument"), ("a/../g", "InvalidArgument"), ("a/" + 256 * "x", "KeyTooLongError"), ("f/g", "ObjectParentIsFile")):
            self.refused(code, self.put, key, bytes(6 * MIB))
        self.refused("InvalidBucketName", north.copy_object, **self.at("g"), CopySource="../ada/" + self.bucket + "/f")
        link = urllib.parse.urlsplit(north.generate_presigned_url("put_object", self.at("f")))
        with TLS.wrap_socket(socket.create_connection((link.hostname, link.port)), server_hostname=link.hostname) as broken:
            broken.sendall(f"PUT {link.path}?{link.query} HTTP/1.1\r\nHost: {link.netloc}\r\nContent-Length: 200000\r\n\r\n".encode() + bytes(100000))
        time.sleep(0.2)
        self.assertEqual((self.get("f"), self.names()), (b"old", ["f"]))

    def test_a_change_is_refused_if_part_of_it_would_be_ignored(self):
        self.assertEqual(signed("DELETE", self.bucket + "?metadataTable")[0], 501)
        self.put("f", b"old")
        since = {"If-Unmodified-Since": "Sat, 01 Jan 2000 00:00:00 GMT"}
        for headers in ({"If-Match": '""'}, {"If-Match": ""}, {"If-None-Match": '""'}, {"X-Amz-Copy-Source": ""}, {"Content-Range": "bytes 0-0/3"}, since):
            self.assertIn(signed("PUT", self.bucket + "/f", b"x", headers)[0], (400, 501), headers)
        for headers in ({"If-Match": '""'}, {"If-None-Match": "*"}, {"X-Amz-If-Match-Size": "junk"}, {"X-Amz-If-Match-Last-Modified-Time": "junk"}, since):
            self.assertIn(signed("DELETE", self.bucket + "/f", None, headers)[0], (400, 501), headers)
        self.assertEqual(self.get("f"), b"old")

    def test_no_setting_or_condition_is_passed_over(self):
        self.put("f", b"old")
        copy = {"X-Amz-Copy-Source": self.bucket + "/f"}
        for method, path, headers in (
            ("PUT", "/g", {"X-Amz-Storage-Class": "GLACIER"}),
            ("PUT", "/g", {"X-Amz-Website-Redirect-Location": "/f"}),
            ("PUT", "/g", {"X-Amz-Not-Invented-Yet": "1"}),
            ("PUT", "/g", {"Twinfs-Stale": "refused"}),
            ("PUT", "/g", {**copy, "X-Amz-Copy-Source-Range": "bytes=0-0"}),
            ("PUT", "/g", {**copy, "X-Amz-Copy-Source-If-Unmodified-Since": "junk"}),
            ("PUT", "/g", {**copy, "X-Amz-Source-Expected-Bucket-Owner": "bob"}),
            ("PUT", "/f", {"X-Amz-If-Match-Size": "9"}),
            ("POST", "/f?uploads", {"If-None-Match": "*"}),
            ("DELETE", "/f?tagging", {"If-Match": '"other"'}),
            ("PUT", "-new?abac", {}),
            ("PUT", "-new", {"X-Amz-Object-Ownership": "ObjectWriter"}),
        ):
            self.assertIn(signed(method, self.bucket + path, b"", headers)[0], (400, 501), (path, headers))
        self.assertEqual((self.get("f"), self.names()), (b"old", ["f"]))
        self.refused("404", north.head_bucket, Bucket=self.bucket + "-new")
        self.put("g", StorageClass="STANDARD")

    def test_a_quiet_deletion_lists_only_failures(self):
        self.put("f")
        answer = north.delete_objects(Bucket=self.bucket, Delete={"Objects": [{"Key": "f"}, {"Key": "g", "VersionId": "1"}], "Quiet": True})
        self.assertEqual((answer.get("Deleted"), [e["Key"] for e in answer["Errors"]], self.names()), (None, ["g"], []))

    def test_a_folder_has_metadata_as_a_file_does(self):
        twinfs("mkdir", "--credential", "ada", self.path + "/plain")
        self.put("implied/f")

        def described(key):
            return south.head_object(**self.at(key))["Metadata"], south.get_object_tagging(**self.at(key))["TagSet"]

        for key in ("file", "new/", "plain/", "implied/"):
            self.put(key, Metadata={"mode": "448"}, Tagging="a=b")
            self.assertEqual(described(key), ({"mode": "448"}, [{"Key": "a", "Value": "b"}]), key)
            north.copy_object(**self.at(key), CopySource=self.at(key), MetadataDirective="REPLACE", Metadata={"uid": "7"})
            self.assertEqual(described(key), ({"uid": "7"}, [{"Key": "a", "Value": "b"}]), key)
            self.put(key)
            self.assertEqual(described(key), ({}, []), key)

    def test_directories_from_elsewhere_go_with_their_keys_too(self):
        self.bucket, self.path = "mixed", "/ada/mixed"
        for name in ("z/c/0", "z/c/1", "empty", "full"):
            twinfs("mkdir", "-p", "--credential", "ada", self.path + "/" + name)
        keys = ["z/c/0/0", "z/c/0/1", "z/c/1/0", "shut/f"]
        for key in keys + ["full/f"]:
            self.put(key)
        north.delete_objects(Bucket=self.bucket, Delete={"Objects": [{"Key": k} for k in keys + ["empty/none", "full/"]]})
        self.assertEqual([o["Key"] for o in south.list_objects_v2(Bucket=self.bucket)["Contents"]], ["empty/", "full/f", "shut/"])
        self.refused("404", south.head_object, **self.at("full/"))
        self.put("z/c/0")

    def test_a_trailer_is_not_kept_whatever_its_length(self):
        headers = {"X-Amz-Decoded-Content-Length": "0", "X-Amz-Trailer": "x-amz-checksum-crc32", "Content-Encoding": "aws-chunked"}
        for spaces, status in ((0, 200), (MIB, 400)):
            body = b"0\r\nx-amz-checksum-crc32:AAAAAA==" + b" " * spaces + b"\r\n\r\n"
            self.assertEqual(signed("PUT", self.bucket + "/f", body, headers, "STREAMING-UNSIGNED-PAYLOAD-TRAILER")[0], status)

    def test_one_connection_takes_many_uploads_with_trailing_checksums(self):
        for i in range(40):
            self.put("f", bytes(1000 * i), ChecksumAlgorithm="SHA256")
        got = south.head_object(**self.at("f"), ChecksumMode="ENABLED")["ChecksumSHA256"]
        self.assertEqual(base64.b64decode(got), hashlib.sha256(bytes(39000)).digest())

    def test_directories_go_with_their_keys_unless_asked_for(self):
        twinfs("mkdir", "--credential", "ada", self.path + "/mine")
        self.put("mine/")
        for key in ("implied/deep/f", "mine/f", "asked/", "asked/f"):
            self.put(key)
        north.delete_objects(Bucket=self.bucket, Delete={"Objects": [{"Key": k} for k in ("implied/deep/f", "mine/f", "asked/f", "none")]})
        self.assertEqual([o["Key"] for o in south.list_objects_v2(Bucket=self.bucket)["Contents"]], ["asked/", "mine/"])
        self.refused("BucketNotEmpty", north.delete_bucket, Bucket=self.bucket)
        self.put("left/behind/f")
        twinfs("rm", self.path + "/left/behind/f")
        for key in ("asked/", "mine/"):
            north.delete_object(**self.at(key))
        north.delete_bucket(Bucket=self.bucket)


class Listings(Case):
    def test_every_page_is_as_in_a_sorted_list(self):
        chance, keys = random.Random(1), set()
        while len(keys) < 120:
            key = "/".join("".join(chance.choices("ab-.0 é\x01", k=chance.randint(1, 3))) for _ in range(chance.randint(1, 3)))
            if not {".", ".."} & set(key.split("/")) and not any(k.startswith(key + "/") or key.startswith(k + "/") for k in keys):
                keys.add(key)
        keys = sorted(keys)
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(self.put, keys))
        for _ in range(30):
            prefix, after = chance.choice(keys)[: chance.randint(0, 3)], chance.choice(keys)[: chance.choice((0, 0, 2, 5))]
            delimiter, size = chance.choice(("", "/", "/", "-", "a/")), chance.choice((1, 3, 1000))
            want = set()
            for key in (k for k in keys if k.startswith(prefix)):
                end = key.find(delimiter, len(prefix)) if delimiter else -1
                want.add(key if end < 0 else key[: end + len(delimiter)])
            got = []
            asked = dict(Bucket=self.bucket, Prefix=prefix, Delimiter=delimiter, StartAfter=after, PaginationConfig={"PageSize": size})
            for page in south.get_paginator("list_objects_v2").paginate(**asked):
                got += sorted([o["Key"] for o in page.get("Contents", [])] + [p["Prefix"] for p in page.get("CommonPrefixes", [])])
            self.assertEqual(got, sorted(k for k in want if k > after), asked)


class Multipart(Case):
    def test_parts_come_in_any_order_through_any_gateway(self):
        first, second, last = os.urandom(5 * MIB), os.urandom(5 * MIB + 1), b"end"
        self.put("d/f", b"old")
        upload = self.begin("d/f", Metadata={"k": "v"})
        three, replaced = self.part(upload, 3, last, south), self.part(upload, 2, b"x")
        self.part(upload, 9, b"never listed")
        two, one = self.part(upload, 2, second, south), self.part(upload, 1, first)
        self.assertEqual([p["Size"] for p in south.list_parts(**upload)["Parts"]], [len(first), len(second), 3, 12])
        self.assertEqual([u["Key"] for u in south.list_multipart_uploads(Bucket=self.bucket)["Uploads"]], ["d/f"])
        self.refused("InvalidPart", self.finish, upload, one, replaced)
        self.refused("InvalidPartOrder", self.finish, upload, two, one)
        self.assertEqual(self.get("d/f"), b"old")
        done = self.finish(upload, one, two, three, through=south)
        self.assertEqual(header(done, "twinfs-sites"), "northgate,southmere")
        self.assertEqual(self.finish(upload, one, two, three)["ETag"], done["ETag"])
        self.refused("NoSuchUpload", self.part, upload, 4, b"late")
        self.assertEqual(twinfs("cat", self.path + "/d/f"), first + second + last)
        self.assertEqual(north.head_object(**self.at("d/f"))["Metadata"], {"k": "v"})

    def test_parts_count_against_a_quota_until_they_are_aborted(self):
        twinfs("quota", "set", "project", self.path, "--bytes", "8M")
        upload = self.begin("d/f")
        self.part(upload, 1, bytes(5 * MIB))
        self.assertEqual(self.names(), [])
        self.refused("QuotaExceeded", self.part, upload, 2, bytes(5 * MIB))
        self.refused("QuotaExceeded", self.put, "e/g", bytes(5 * MIB))
        self.assertEqual(self.names(), [])
        south.abort_multipart_upload(**upload)
        self.put("g", bytes(5 * MIB))


class Rights(Case):
    def test_a_key_acts_as_its_user(self):
        bob = connect("southmere", os.environ["BOB_ID"], os.environ["BOB_SECRET"])
        self.put("f", b"hers")
        self.refused("AccessDenied", self.get, "f", bob)
        self.bucket = "shared"
        self.put("f", b"hers")
        self.assertEqual(self.get("f", bob), b"hers")
        self.refused("AccessDenied", self.put, "g", bytes(6 * MIB), bob)
        self.refused("AccessDenied", bob.delete_object, **self.at("f"))
        self.refused("AccessDenied", bob.create_multipart_upload, **self.at("g"))
        self.refused("AccessDenied", bob.create_bucket, Bucket="bobs")
        self.refused("NoSuchUpload", self.part, self.begin("g"), 1, b"his", bob)

    def test_a_private_directory_shows_nothing(self):
        bob, self.bucket = connect("southmere", os.environ["BOB_ID"], os.environ["BOB_SECRET"]), "partly"
        for key in ("open", "private/f"):
            self.put(key)
        self.refused("AccessDenied", self.get, "private/f", bob)
        self.refused("AccessDenied", bob.list_objects, Bucket="partly", Prefix="private/")
        for listing in (bob.list_objects, bob.list_objects_v2, bob.list_object_versions):
            self.refused("AccessDenied", listing, Bucket="partly")
        page = bob.list_objects(Bucket="partly", Delimiter="/")
        self.assertEqual(([o["Key"] for o in page["Contents"]], page["CommonPrefixes"]), (["open"], [{"Prefix": "private/"}]))

    def test_a_forged_record_hides_no_flag(self):
        got = north.get_object(Bucket="forged", Key="f", ChecksumMode="ENABLED")
        self.assertEqual((got["Metadata"], header(got, "twinfs-stale")), ({"k": "v"}, "0"))

    def test_a_link_ends_with_its_key(self):
        self.put("a b%41+", b"shared")
        key = json.loads(twinfs("s3", "key", "create", "--credential", "ada", "--root", "/ada", "--json"))
        self.refused("SignatureDoesNotMatch", self.get, "f", connect("northgate", key["id"], "wrong"))
        client = connect("northgate", key["id"], key["secret"])
        link = client.generate_presigned_url("get_object", self.at("a b%41+"))
        self.assertEqual(fetch(link), (200, b"shared"))
        self.refused("SignatureDoesNotMatch", self.get, "f", connect("northgate", key["id"], "wrong"))
        self.assertEqual(self.get("a b%41+", connect("northgate", key["id"], key["secret"], region_name="us-east-1")), b"shared")
        self.assertEqual([fetch(link, "DELETE")[0], fetch(link.replace("a%20b", "c"))[0], fetch(link.split("?")[0])[0]], [403, 403, 403])
        copy = {"X-Amz-Copy-Source": self.bucket + "/a%20b%2541%2B"}
        self.assertEqual(fetch(client.generate_presigned_url("put_object", self.at("drop")), "PUT", b"", copy)[0], 403)
        twinfs("s3", "key", "revoke", "--credential", "ada", key["id"])
        self.assertEqual([fetch(link)[0], fetch(link)[0]], [403, 403])


class Crowding(Case):
    def test_those_who_have_a_link_cannot_shut_out_its_maker(self):
        link = urllib.parse.urlsplit(north.generate_presigned_url("put_object", self.at("drop")))
        # The server reads the first of a body before it looks at the request.
        begun = f"PUT {link.path}?{link.query} HTTP/1.1\r\nHost: {link.netloc}\r\nContent-Length: {MIB}\r\n\r\n".encode() + bytes(16 << 10)
        for _ in range(300):  # more than may be at work or waiting
            stalled = TLS.wrap_socket(socket.create_connection((link.hostname, link.port)), server_hostname=link.hostname)
            self.addCleanup(stalled.close)
            stalled.sendall(begun)
        self.put("f", b"hers")


class BeforeCut(unittest.TestCase):
    def test_save(self):
        north.create_bucket(Bucket="cut")
        south.put_object(Bucket="cut", Key="f", Body=b"before")
        key = json.loads(twinfs("s3", "key", "create", "--credential", "ada", "--root", "/ada", "--accept-stale", "--json"))
        twinfs("cp", "-", "twinfs:/ada/lenient-key", stdin=f"{key['id']} {key['secret']}".encode())


class DuringCut(Case):
    """Southmere reaches neither Northgate nor the witness."""

    def setUp(self):
        self.bucket = "cut"

    def test_stale_answers_are_flagged_and_changes_refused(self):
        for key in ("f", "new"):
            self.assertEqual(header(self.put(key, b"after"), "twinfs-sites"), "northgate")
        got = south.get_object(**self.at("f"))
        self.assertEqual((got["Body"].read(), header(got, "twinfs-stale")), (b"before", "1"))
        for bucket in ("cut", "none"):
            self.assertEqual(header(self.refused("ServiceUnavailable", south.list_objects_v2, Bucket=bucket), "twinfs-error"), "stale")
        self.refused("ServiceUnavailable", south.list_buckets)
        by_header, by_key = connect("southmere"), connect("southmere", *twinfs("cat", "/ada/lenient-key").decode().split())
        by_header.meta.events.register("before-sign.s3", lambda request, **_: request.headers.add_header("Twinfs-Stale", "accept"))
        for lenient in (by_header, by_key):
            self.assertEqual(header(lenient.list_objects_v2(Bucket="cut", Prefix="new"), "twinfs-stale"), "1")
        self.assertEqual(header(self.refused("NoSuchKey", self.get, "new"), "twinfs-stale"), "1")
        self.assertEqual(header(self.refused("ServiceUnavailable", self.put, "f", b"x", south), "twinfs-error"), "read-only")
        for key in ("new", "new/", "none/f"):
            self.refused("ServiceUnavailable", south.delete_object, **self.at(key))
        current = f"<Delete><Object><Key>f</Key><ETag>{hashlib.md5(b'after').hexdigest()}</ETag></Object></Delete>".encode()
        digest = {"Content-MD5": base64.b64encode(hashlib.md5(current).digest()).decode()}
        self.assertIn(b"ServiceUnavailable", signed("POST", "cut?delete", current, digest, site="southmere")[1])
        strict = connect("southmere")
        strict.meta.events.register("before-sign.s3", lambda request, **_: request.headers.add_header("Twinfs-Stale", "refuse"))
        self.refused("ServiceUnavailable", self.get, "f", strict)


unittest.main(warnings="ignore")
