# A punch and a page fault stopped each other

## How it showed

A tester (a model) had two jobs of one node store to a mapping and punch it. Both stood for 32 s, and one died of `SIGBUS`: 3 runs of 3.

## Cause

A store to the hole was written back before the punch had left its call. The next fill had bytes that the punch might clear, and so waited for it. The punch slept on that page.

## Fix

Until a punch is overtaken, no write and no other node can change the hole. So such bytes are stores that have raced it, and the fill goes ahead. Its pages are dropped once the punch has left, since that may have zeroed a part of them.
[Such a store can still be erased.](stores-zeroed-a-synced-write.md)

## Test

`exactness::truncators::a_punch_and_a_fault_do_not_stop_each_other_after_a_store_to_the_hole`.
