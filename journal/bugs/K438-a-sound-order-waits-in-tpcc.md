# K438: `tpcc` refused a sound order for 11 s

**Found by** [one run of 0.7.0](../runs-of-0.7.0.md). **Not reproduced.**

One run of `lab bench tpcc --shape compact --scale 0.3 --rate 500`, on six crowded cores, logged the cause of each refusal in a repair of about a minute.

| Request | Longest refusal | Cause |
|---|---|---|
| `newOrder`, saved in the end | 0.8 s | The seal |
| `delivery`, saved in the end | 1.3 s | The seal, and its key's switch |
| `newOrder` of an item that does not exist | 58 s | It had looked up a wrong price first, and was then rejected |

No wide fence was seen. The last row is [K46](K46-rejections-wait.md): any price could lead the handler past its rejection, so that waits for the switch.
The run of 0.7.0 was at full size and 50 times the rate, so a wide fence or a long seal may be its cause. That was not shown.
