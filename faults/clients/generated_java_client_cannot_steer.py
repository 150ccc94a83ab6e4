"""The Java client that openapi-generator 7.27 makes from /openapi.json gets 400 for every migration command that has a body.
The document gives `cutover` and `throttle` defaults, so the client always sends them, and only `start` takes them.
It also sends "shards": [] when none are named. It needs Maven, to fetch the generator and the client's libraries.
control: the program first sets those three fields to null."""

import json
import os
import subprocess

from clients_lib import CONTROL, main, warm
from paths import FIXTURES

# Scripts have no network, so this is the plugin that the system tests have fetched.
COPY = "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:copy"


def sh(*command, **more):
    r = subprocess.run(command, capture_output=True, text=True, **more)
    if r.returncode:
        raise RuntimeError(r.stdout[-800:] + r.stderr[-800:])
    return r


def body(c):
    warm(c)
    document, client, libraries = (os.path.join(c.top, name) for name in ("api.json", "client", "libraries"))
    with open(document, "w") as f:
        json.dump(c.get("/openapi.json")[1], f)
    sh("mvn", "-B", "-q", COPY, "-Dartifact=org.openapitools:openapi-generator-cli:7.27.0", "-DoutputDirectory=" + c.top, cwd=c.top)
    sh("java", "-jar", os.path.join(c.top, "openapi-generator-cli-7.27.0.jar"), "generate", "-g", "java", "-i", document, "-o", client)
    sh("mvn", "-B", "-q", "-f", client, "compile", "dependency:build-classpath", "-Dmdep.outputFile=" + libraries)
    with open(libraries) as f:
        classes = os.path.join(client, "target/classes") + ":" + f.read()
    r = sh(
        "java",
        "-cp",
        classes,
        os.path.join(FIXTURES, "Generated.java"),
        c.node("east-gateway-1")["url"],
        *(["control"] if CONTROL else []),
        env=dict(os.environ, FEEDSHIFT_TOKEN=c.file["admin_token"]),
    )
    print(r.stderr, end="")
    return "=400" not in r.stdout, "the generated client's commands got: " + r.stdout.strip()


main(body)
