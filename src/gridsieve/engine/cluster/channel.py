"""The hosts' requests and answers, on an authenticated and encrypted connection."""

import msgspec

from gridsieve.engine.cluster.messages import Answer, Request
from gridsieve.system.channel import ByteChannel

_decoder: msgspec.msgpack.Decoder[Request | Answer] = msgspec.msgpack.Decoder(Request | Answer)


class Channel(ByteChannel):
    async def send(self, message: Request | Answer) -> None:
        await self.send_bytes(msgspec.msgpack.encode(message))

    async def receive(self) -> Request | Answer:
        try:
            return _decoder.decode(await self.receive_bytes())
        except msgspec.DecodeError as error:
            raise ConnectionError(f"a message was not understood: {error}") from None
