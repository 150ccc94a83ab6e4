"""One user's invalid events hold up everyone's in a Batcher: 5,000 likes from a phone whose clock is two days fast, for about a minute.

If a 400 names one position, the batcher drops that event and sends all the rest again, so N invalid events cost N requests of up to
10,000 events each. Right: another user's check-in behind them is saved within 10 s. control: the likes have the right time.
"""

from clients_lib import CONTROL, App, main, warm


def body(c):
    warm(c)
    with App(c, "InvalidEvents.java") as app:
        answer = app.ask("ahead 5000 %d" % (0 if CONTROL else 2))
    return answer.startswith("saved") and int(answer.split()[-2]) < 10_000, "another user's check-in: " + answer


main(body)
