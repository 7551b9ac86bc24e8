"""Currents as step functions of time."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from math import inf


class Timeline:
    """It is 0 before its first change. Intervals include their start and exclude their end."""

    def __init__(self, changes=()):
        self.times, self.values = [-inf], [0]
        for time, value in changes:
            if time == self.times[-1]:
                self.times.pop(), self.values.pop()
            if value != self.values[-1]:
                self.times.append(time), self.values.append(value)

    def get_value(self, time):
        return self.values[bisect_right(self.times, time) - 1]

    def list_segments(self, start=-inf, end=inf):
        """Return (start, end, value) for each constant part of the interval."""
        indexes = range(bisect_right(self.times, start) - 1, bisect_left(self.times, end)) if start < end else ()
        return [(max(start, self.times[index]), min(end, self.times[index + 1] if index + 1 < len(self.times) else inf), self.values[index]) for index in indexes]

    def find_maximum(self, start, end):
        """Return the highest value and its first time."""
        return max(((value, time) for time, _, value in self.list_segments(start, end)), key=lambda pair: pair[0], default=(0, start))

    def delay_decreases(self, seconds):
        times = sorted({*self.times[1:], *(time + seconds for time in self.times[1:])})
        return Timeline((time, max(self.get_value(time), self.find_maximum(time - seconds + 1e-9, time)[0])) for time in times)


def combine_timelines(function, timelines):
    """function takes the list of values at one time."""
    updates, values, changes = defaultdict(list), [0] * len(timelines), []
    for index, timeline in enumerate(timelines):
        for time, value in zip(timeline.times[1:], timeline.values[1:]):
            updates[time].append((index, value))
    for time in sorted(updates):
        for index, value in updates[time]:
            values[index] = value
        changes.append((time, function(values)))
    return Timeline(changes)
