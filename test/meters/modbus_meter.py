"""A Modbus TCP meter on pymodbus, as an independent counterpart of `ampgrant meter bridge`.

Usage: modbus_meter.py PORT L1 L2 L3. Unit 7 has the currents as float32 from input register 6,
and in milliamperes as int32, low word first, from holding register 100.
"""

import sys

from pymodbus.constants import Endian
from pymodbus.datastore import ModbusSequentialDataBlock, ModbusServerContext, ModbusSlaveContext
from pymodbus.payload import BinaryPayloadBuilder
from pymodbus.server import StartTcpServer

floats = BinaryPayloadBuilder(byteorder=Endian.Big, wordorder=Endian.Big)
integers = BinaryPayloadBuilder(byteorder=Endian.Big, wordorder=Endian.Little)
for amps in map(float, sys.argv[2:]):
    floats.add_32bit_float(amps)
    integers.add_32bit_int(round(amps * 1000))
meter = ModbusSlaveContext(
    ir=ModbusSequentialDataBlock(6, floats.to_registers()), hr=ModbusSequentialDataBlock(100, integers.to_registers()), zero_mode=True)
StartTcpServer(context=ModbusServerContext(slaves={7: meter}, single=False), address=("127.0.0.1", int(sys.argv[1])), allow_reuse_address=True)
