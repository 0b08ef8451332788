# The last of three dead neighbours was asked late

Found by `a_thousand_that_rejoin_lose_a_rack_and_get_it_back`, when other changes had shifted its schedule.

## How it showed

The rack was recovered after 1.02 s, where 1 s is allowed. All but one of its 64 nodes had gone after 0.83 s.

## Cause

Three of the dead were neighbours on the ring, so both watchers of the third were dead. Their guardian saw its heartbeat stand still from 0.13 s on, but called it only when it had become a ward, at 0.47 s. Each suspicion before that had waited for the clerk.
A node must then leave a question unanswered for a third of its patience.

## Fix

Among more than 96 members, and in calm, a member that reads a still heartbeat of one of the next six on the ring calls that node at once. The same seed takes 0.94 s, and three others 0.74 to 0.86 s.

## What is left

In a rush of views, a recovery waited about 0.2 s after its replay. Most likely a member that skips a view begins the 180 ms of notice again.
