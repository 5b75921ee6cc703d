/* A stand-in for a rig: the five converters of rig.toml, behind libmodbus on loopback.
 *
 *     cc -O2 bench.c -o bench -lmodbus -lm
 *     ./bench 5020 &
 *     gridsieve run rig.toml --drive-rig --out runs/rig
 *
 * It prints its port (0 takes any), and then the setpoints after each write.
 */
#include <arpa/inet.h>
#include <math.h>
#include <modbus/modbus.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

enum { BUSES = 5, SWEEPS = 400 };
/* The input registers. Line i runs from bus i to the next. */
enum { VOLTAGES = 0, CURRENTS = BUSES, LINES = 2 * BUSES, INPUTS = 3 * BUSES };
/* The holding registers: the setpoints, and then a 1 for each line whose breaker is to be open. */
enum { BREAKERS = BUSES, HOLDINGS = 2 * BUSES };

static const double VOLTS = 380, DROOP = 0.05, LINE_OHM = 0.05, COUNTS_PER_VOLT = 50;
static const double RATING_KW[BUSES] = {40, 30, 50, 30, 40};
static const double LOAD_OHM[BUSES] = {5, 14, 6, 7, 12};
static const double FIRST_SETPOINT[BUSES] = {385, 386, 384, 387, 383};

/* Solve the ring by Gauss-Seidel, and read it in steps of 0.02 V and 1 A. */
static void settle(modbus_mapping_t *map)
{
    double setpoint[BUSES], siemens[BUSES], line_siemens[BUSES], v[BUSES];
    for (int i = 0; i < BUSES; i++) {
        v[i] = setpoint[i] = map->tab_registers[i] / COUNTS_PER_VOLT;
        siemens[i] = 1000 * RATING_KW[i] / (DROOP * VOLTS * VOLTS);
        line_siemens[i] = map->tab_registers[BREAKERS + i] ? 0 : 1 / LINE_OHM;
    }
    for (int sweep = 0; sweep < SWEEPS; sweep++)
        for (int i = 0; i < BUSES; i++) {
            int next = (i + 1) % BUSES, last = (i + BUSES - 1) % BUSES;
            double beside = line_siemens[i] * v[next] + line_siemens[last] * v[last];
            v[i] = (siemens[i] * setpoint[i] + beside) /
                   (siemens[i] + line_siemens[i] + line_siemens[last] + 1 / LOAD_OHM[i]);
        }
    for (int i = 0; i < BUSES; i++) {
        map->tab_input_registers[VOLTAGES + i] = lround(v[i] * COUNTS_PER_VOLT);
        map->tab_input_registers[CURRENTS + i] = lround(siemens[i] * (setpoint[i] - v[i]));
        map->tab_input_registers[LINES + i] = lround((v[i] - v[(i + 1) % BUSES]) * line_siemens[i]);
    }
}

static void serve(modbus_t *modbus, modbus_mapping_t *map)
{
    uint8_t request[MODBUS_TCP_MAX_ADU_LENGTH];
    for (int size; (size = modbus_receive(modbus, request)) > 0;) {
        modbus_reply(modbus, request, size, map);
        int function = request[modbus_get_header_length(modbus)];
        if (function == MODBUS_FC_WRITE_MULTIPLE_REGISTERS || function == MODBUS_FC_WRITE_SINGLE_REGISTER) {
            settle(map);
            for (int i = 0; i < BUSES; i++)
                printf("%.2f%c", map->tab_registers[i] / COUNTS_PER_VOLT, i + 1 < BUSES ? ' ' : '\n');
        }
    }
}

int main(int argc, char **argv)
{
    modbus_t *modbus = modbus_new_tcp("127.0.0.1", argc > 1 ? atoi(argv[1]) : 5020);
    modbus_mapping_t *map = modbus_mapping_new(0, 0, HOLDINGS, INPUTS);
    int listener = modbus_tcp_listen(modbus, 8);
    struct sockaddr_in address;
    socklen_t size = sizeof address;
    if (listener < 0 || getsockname(listener, (struct sockaddr *)&address, &size) < 0) {
        perror("bench");
        return 1;
    }
    signal(SIGPIPE, SIG_IGN);
    setvbuf(stdout, NULL, _IOLBF, 0);
    printf("%d\n", ntohs(address.sin_port));
    for (int i = 0; i < BUSES; i++)
        map->tab_registers[i] = FIRST_SETPOINT[i] * COUNTS_PER_VOLT;
    settle(map);
    while (modbus_tcp_accept(modbus, &listener) >= 0) { /* one client at a time, as many devices */
        serve(modbus, map);
        modbus_close(modbus);
    }
    return 1;
}
