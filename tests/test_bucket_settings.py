"""Slips in a bucket's settings are refused by name. Its keys are renewed, and are never shown."""

import time

import pytest

import graphs
from test_bucket_access import server  # noqa: F401


@pytest.mark.parametrize(
    ("variable", "spoil"),
    [
        ("AWS_ENDPOINT_URL", lambda it: it.removeprefix("http://")),
        ("AWS_ENDPOINT_URL", lambda it: f"{it} "),
        ("AWS_ENDPOINT_URL", lambda it: f"{it}000"),
        ("AWS_ACCESS_KEY_ID", lambda it: f"{it}\r"),
        ("AWS_SESSION_TOKEN", lambda _: "researcher\n"),
        ("AWS_REGION", lambda _: "eu-west-1\r"),
    ],
)
def test_a_slip_in_a_variable_is_refused_by_name(lab, server, variable, spoil):  # noqa: F811
    slip = {variable: spoil(lab.environment.get(variable))}
    said = lab.stratum("generate", "s3://lab/graph", code=2, env=slip).stderr
    assert variable in said and "researcher" not in said


def test_a_slip_in_a_buckets_name_is_refused(lab, server):  # noqa: F811
    assert "no bucket's name" in lab.stratum("generate", "s3://my lab/graph", code=2).stderr


def test_a_refusal_that_repeats_the_request_shows_no_key(lab, server):  # noqa: F811
    def trouble(request):
        body = f"<Error><Code>ExpiredToken</Code>{request.headers}</Error>"
        request.wfile.write(
            f"HTTP/1.0 400 No\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
        )

    server.trouble = trouble
    job, token = lab.job("s3://lab/graph"), {"AWS_SESSION_TOKEN": "private-token"}
    said = lab.stratum("plan", job, code=2, env=token).stderr
    assert "ExpiredToken" in said and "private-token" not in said and "researcher" not in said


def test_keys_that_are_renewed_in_the_profile_are_used(lab, server):  # noqa: F811
    job, file = lab.job(f"s3://lab/{lab.dataset(graphs.directed()).name}"), lab.fresh("keys")
    profile = "[default]\naws_access_key_id = {}\naws_secret_access_key = secret\n"
    file.write_text(profile.format("first"))
    del lab.environment["AWS_ACCESS_KEY_ID"], lab.environment["AWS_SECRET_ACCESS_KEY"]
    # Were the profile missed, the machine's role would be asked for.
    lab.environment["AWS_METADATA_ENDPOINT"] = lab.environment["AWS_ENDPOINT_URL"]

    def trouble(request):
        if "first" in file.read_text():
            file.write_text(profile.format("renewed"))
            return time.sleep(1.1)
        return None if "renewed" in request.headers["Authorization"] else 403

    server.trouble = trouble
    lab.stratum("plan", job, env={"AWS_SHARED_CREDENTIALS_FILE": str(file)})
