"""Strangers who keep a run's ports busy."""

import selectors
import socket


class Crowd:
    """Callers who say `words`, if any. Whoever is answered or hung up on calls again."""

    def __init__(self, words: bytes = b""):
        self.words, self.links = words, selectors.DefaultSelector()

    def dial(self, address) -> None:
        (link := socket.socket()).setblocking(False)
        link.connect_ex(address)
        event = selectors.EVENT_WRITE if self.words else selectors.EVENT_READ
        self.links.register(link, event, address)

    def press_on(self) -> None:
        """Those with words give up on a port where nobody listens."""
        for key, event in self.links.select(0):
            link = self.links.unregister(key.fileobj).fileobj
            try:
                if event == selectors.EVENT_WRITE:
                    link.send(self.words)
                    self.links.register(link, selectors.EVENT_READ, key.data)
                    continue
            except ConnectionRefusedError:
                link.close()
                continue
            except OSError:
                pass
            link.close()
            self.dial(key.data)

    def close(self) -> None:
        for key in self.links.get_map().values():
            key.fileobj.close()
        self.links.close()
