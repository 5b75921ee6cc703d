"""What gridsieve asks of the plants that it wraps itself, such as an FMU."""

from gridsieve.plant.custom import CustomPlant

MOST_SNAPSHOT = 1 << 20  # bytes, as each segment of a log has one


class ClosingPlant(CustomPlant):
    """One that must be told when its run is over."""

    def close(self) -> None:
        raise NotImplementedError
